class CreateBoard < ActiveRecord::Migration[6.1]
  def change
    create_table :topics do |t|
      t.string :author, null: false, index: true
      t.string :title, limit: 100
      t.inet :address
      t.timestamps
    end
    create_table :replies, id: :integer do |t|
      t.references :topic, foreign_key: true
      t.text :body
    end
  end
end
