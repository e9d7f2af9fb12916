const fs = require("fs");
const os = require("os");
const { eq } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/node-postgres");
const { migrate } = require("drizzle-orm/node-postgres/migrator");
const { index, integer, jsonb, pgEnum, pgTable, serial, text } = require("drizzle-orm/pg-core");
const kit = require("drizzle-kit/api");

const state = pgEnum("state", ["open", "done"]);
const customers = pgTable("customers", { id: serial().primaryKey(), name: text().notNull().unique() });
const bookings = pgTable("bookings", {
  id: integer().primaryKey().generatedAlwaysAsIdentity(),
  customer: integer().references(() => customers.id, { onDelete: "cascade" }),
  state: state().default("open"),
  cargo: jsonb(),
}, (table) => [index().on(table.state)]);

async function main() {
  const schema = { state, customers, bookings };
  const database = drizzle({ connection: {} });
  const directory = fs.mkdtempSync(`${os.tmpdir()}/drizzle-`);
  const statements = await kit.generateMigration(kit.generateDrizzleJson({}), kit.generateDrizzleJson(schema));
  fs.mkdirSync(`${directory}/meta`);
  fs.writeFileSync(`${directory}/first.sql`, statements.join("--> statement-breakpoint"));
  fs.writeFileSync(`${directory}/meta/_journal.json`, JSON.stringify({ entries: [{ tag: "first", when: 1 }] }));
  await migrate(database, { migrationsFolder: directory }).finally(() => fs.rmSync(directory, { recursive: true }));

  // The introspection draws a progress bar.
  const write = process.stdout.write;
  process.stdout.write = process.stderr.write.bind(process.stderr);
  const { statementsToExecute } = await kit.pushSchema(schema, database);
  process.stdout.write = write;
  console.log(statementsToExecute);

  await database.transaction(async (transaction) => {
    const [customer] = await transaction.insert(customers).values({ name: "a" }).returning();
    await transaction.insert(bookings).values({ customer: customer.id, cargo: { t: 2 } });
    await transaction.transaction((inner) => inner.insert(bookings).values({ customer: 99 }))
      .catch((error) => console.log(error.cause.code));
  });
  console.log(JSON.stringify(await database.select().from(bookings).innerJoin(customers, eq(bookings.customer, customers.id))));
  await database.$client.end();
  console.log("done");
}

main();
