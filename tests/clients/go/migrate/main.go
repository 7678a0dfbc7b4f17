// Migrates up, down and up again with golang-migrate, through lib/pq.
package main

import (
	"database/sql"
	"embed"
	"errors"

	"github.com/golang-migrate/migrate/v4"
	"github.com/golang-migrate/migrate/v4/database/postgres"
	"github.com/golang-migrate/migrate/v4/source/iofs"
)

//go:embed migrations
var files embed.FS

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	db, err := sql.Open("postgres", "sslmode=disable")
	check(err)
	source, err := iofs.New(files, "migrations")
	check(err)
	target, err := postgres.WithInstance(db, &postgres.Config{MigrationsTable: "migrate_versions"})
	check(err)
	migrator, err := migrate.NewWithInstance("iofs", source, "postgres", target)
	check(err)
	check(migrator.Up())
	check(migrator.Down())
	check(migrator.Up())
	if !errors.Is(migrator.Up(), migrate.ErrNoChange) {
		panic("a migration ran twice")
	}
	var views int
	check(db.QueryRow("SELECT views FROM migrate_topics WHERE author = $1", "ada").Scan(&views))
	if views != 5 {
		panic("the new column lacks its default")
	}
}
