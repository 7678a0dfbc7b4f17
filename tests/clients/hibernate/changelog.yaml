databaseChangeLog:
  - changeSet:
      id: 1
      author: ada
      changes:
        - createTable:
            tableName: liquibase_topics
            columns:
              - column: { name: id, type: bigint, autoIncrement: true, constraints: { primaryKey: true } }
              - column: { name: author, type: varchar(40), constraints: { nullable: false, unique: true } }
              - column: { name: parent, type: bigint, constraints: { references: liquibase_topics(id), foreignKeyName: liquibase_parent } }
        - createIndex: { tableName: liquibase_topics, indexName: liquibase_parents, columns: [column: { name: parent }] }
        - insert: { tableName: liquibase_topics, columns: [column: { name: author, value: ada }] }
  - changeSet:
      id: 2
      author: ada
      preConditions:
        - columnExists: { tableName: liquibase_topics, columnName: author }
        - foreignKeyConstraintExists: { foreignKeyTableName: liquibase_topics, foreignKeyName: liquibase_parent }
      changes:
        - addColumn: { tableName: liquibase_topics, columns: [column: { name: views, type: int, defaultValueNumeric: 5 }] }
