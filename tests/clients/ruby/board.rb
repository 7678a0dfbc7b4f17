# The board of python/test_orms.py, in ActiveRecord.

require "active_record"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
ActiveRecord::Base.table_name_prefix = "activerecord_"
ActiveRecord::Migration.verbose = false

class Topic < ActiveRecord::Base
  has_many :replies
end

class Reply < ActiveRecord::Base
  belongs_to :topic
end

def migrate(version)
  ActiveRecord::MigrationContext.new("#{__dir__}/migrate", ActiveRecord::SchemaMigration).migrate(version)
  [Topic, Reply].each(&:reset_column_information)
end

def migrate1 = migrate(1)
def migrate2 = migrate(2)
def latest = Topic.where(author: "ada").order(id: :desc).limit(3).to_a

def post
  topic = Topic.create!(author: "ada", title: "Inks", address: "10.0.0.1", replies: %w[gall søt].map { Reply.new(body: _1) })
  raise "the post is not shown" unless latest.first == topic && topic.replies.count == 2
end

def page
  latest.each { puts [_1.attributes, _1.replies.count, _1.replies.order(:id).map(&:attributes)].inspect }
end

ARGV.each { send(_1) }
