// The board of python/test_orms.py, in GORM.
package main

import (
	"fmt"
	"os"
	"time"

	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"
	"gorm.io/gorm/schema"
)

type Topic struct {
	gorm.Model
	Author  string `gorm:"index"`
	Title   string `gorm:"size:100"`
	Replies []Reply
}

type Reply struct {
	ID      uint
	TopicID uint
	Body    string
}

// The same table, as a later version of the app has it.
type grownTopic struct {
	gorm.Model
	Author string `gorm:"index"`
	Title  string `gorm:"size:200"`
	Views  int    `gorm:"default:5"`
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func latest(db *gorm.DB) (topics []Topic) {
	inOrder := func(db *gorm.DB) *gorm.DB { return db.Order("id") }
	check(db.Preload("Replies", inOrder).Where("author = ?", "ada").Order("id DESC").Limit(3).Find(&topics).Error)
	return
}

func main() {
	config := &gorm.Config{NamingStrategy: schema.NamingStrategy{TablePrefix: "gorm_"}, Logger: logger.Discard}
	for _, step := range os.Args[1:] {
		// PostgreSQL refuses a prepared SELECT * after a migration, so each step connects anew.
		db, err := gorm.Open(postgres.Open(""), config)
		check(err)
		count := func(topic Topic) int64 { return db.Model(&topic).Association("Replies").Count() }
		switch step {
		case "migrate1":
			check(db.AutoMigrate(&Topic{}, &Reply{}))
		case "migrate2":
			check(db.Table("gorm_topics").AutoMigrate(&grownTopic{}))
		case "post":
			topic := Topic{Author: "ada", Title: "Inks", Replies: []Reply{{Body: "gall"}, {Body: "søt"}}}
			check(db.Create(&topic).Error)
			if latest(db)[0].ID != topic.ID || count(topic) != 2 {
				panic("the post is not shown")
			}
		case "page":
			for _, topic := range append(latest(db), latest(db)...) {
				fmt.Println(topic.ID, topic.Title, topic.CreatedAt.Format(time.RFC3339Nano), count(topic), topic.Replies)
			}
		}
	}
}
