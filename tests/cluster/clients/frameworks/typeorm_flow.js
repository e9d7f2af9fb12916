const { DataSource, EntitySchema } = require("typeorm");

const id = { type: Number, primary: true, generated: true };
const entities = [
  new EntitySchema({ name: "customer", columns: { id, name: { type: String, unique: true } } }),
  new EntitySchema({
    name: "booking",
    columns: { id, state: { type: "enum", enum: ["open", "done"], default: "open" }, cargo: { type: "jsonb" } },
    relations: { customer: { type: "many-to-one", target: "customer", onDelete: "CASCADE" } },
    indices: [{ columns: ["state"] }],
  }),
];

async function main() {
  const database = await new DataSource({ type: "postgres", entities, synchronize: true }).initialize();
  console.log((await database.driver.createSchemaBuilder().log()).upQueries);
  await database.transaction(async (manager) => {
    const customer = await manager.save("customer", { name: "a" });
    await manager.save("booking", { customer, cargo: { t: 2 } });
    await manager.transaction((inner) => inner.save("customer", { name: "a" }))
      .catch((error) => console.log(error.code));
  });
  database.getMetadata("booking").findColumnWithPropertyName("state").enum.push("canceled");
  await database.synchronize();
  console.log(await database.manager.find("booking", { relations: { customer: true } }));
  await database.dropDatabase();
  await database.destroy();
  console.log("done");
}

main();
