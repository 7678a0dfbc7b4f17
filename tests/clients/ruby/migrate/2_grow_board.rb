class GrowBoard < ActiveRecord::Migration[6.1]
  def change
    add_column :topics, :views, :integer, default: 5, null: false
    change_column :topics, :title, :string, limit: 200
    change_column :replies, :id, :bigint
  end
end
