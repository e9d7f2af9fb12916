const { Sequelize, DataTypes } = require("sequelize");

async function main() {
  const { PGHOST, PGPORT, PGDATABASE, PGUSER, PGPASSWORD } = process.env;
  const database = new Sequelize(PGDATABASE, PGUSER, PGPASSWORD,
    { dialect: "postgres", host: PGHOST, port: PGPORT, logging: false });
  const Customer = database.define("Customer", { name: { type: DataTypes.STRING, unique: true } });
  const Booking = database.define("Booking",
    { state: { type: DataTypes.ENUM("open", "done"), defaultValue: "open" }, cargo: DataTypes.JSONB });
  Customer.hasMany(Booking);
  await database.sync({ force: true });
  await database.sync({ alter: true });
  const schema = database.getQueryInterface();
  console.log(Object.entries(await schema.describeTable("Bookings")).sort());
  console.log((await schema.showIndex("Customers")).map((index) => index.definition));
  console.log((await schema.getForeignKeyReferencesForTable("Bookings")).map((key) => key.constraintName));
  await database.transaction(async (transaction) => {
    const customer = await Customer.create({ name: "a" }, { transaction });
    await customer.createBooking({ cargo: { t: 2 } }, { transaction });
    await database.transaction({ transaction }, (inner) => Customer.create({ name: "a" }, { transaction: inner }))
      .catch((error) => console.log(error.name, error.fields));
  });
  const [customer] = await Customer.findAll({ include: Booking });
  console.log(customer.Bookings.map((booking) => [booking.state, booking.cargo]));
  await database.drop({});
  await database.close();
  console.log("done");
}

main();
