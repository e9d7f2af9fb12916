require "active_record"

CONFIGURATION = { adapter: "postgresql", database: "bookings_test", encoding: "unicode" }
ActiveRecord::Tasks::DatabaseTasks.create(CONFIGURATION)
ActiveRecord::Tasks::DatabaseTasks.purge(CONFIGURATION)
ActiveRecord::Migration.verbose = false

class CreateBookings < ActiveRecord::Migration[6.1]
  def change
    create_table :customers, comment: "Payers" do |table|
      table.string :name, null: false, index: { unique: true }
      table.decimal :credit, precision: 12, scale: 2, default: 0
      table.index "lower(name)", name: "customers_lower_name"
      table.timestamps
    end
    create_table :bookings do |table|
      table.references :customer, foreign_key: { on_delete: :cascade }
      table.jsonb :cargo, default: {}
      table.text :stops, array: true, default: []
      table.integer :weight
    end
    add_check_constraint :bookings, "weight > 0", name: "has_weight"
    rename_column :bookings, :weight, :tonnes
  end
end

class Customer < ActiveRecord::Base
  has_many :bookings
end

class Booking < ActiveRecord::Base
  belongs_to :customer
end

def migrate(direction)
  ActiveRecord::Migrator.new(direction, [CreateBookings.new("CreateBookings", 1)],
                             ActiveRecord::Base.connection.schema_migration).migrate
end

migrate(:up)
# PostgreSQL lists PL/pgSQL as an extension.
puts ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string[/  create_table.*/m]
Customer.transaction do
  customer = Customer.create!(name: "a")
  customer.bookings.create!(cargo: { "t" => 2 }, stops: ["x"])
  Customer.transaction(requires_new: true) do
    customer.bookings.create!
    raise ActiveRecord::Rollback
  end
end
p Booking.joins(:customer).pluck(:name, :cargo, :stops)
Customer.delete_all
p Booking.count
migrate(:down)
p ActiveRecord::Base.connection.tables.sort
ActiveRecord::Tasks::DatabaseTasks.drop(CONFIGURATION)
puts "done"
