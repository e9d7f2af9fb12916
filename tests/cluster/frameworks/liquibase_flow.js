// Runs the command line that Liquibase's npm package bundles. It needs Java.
const { execFileSync } = require("child_process");
const fs = require("fs");
const os = require("os");

const makeColumn = (name, type, options) => ({ column: { name, type, ...options } });
const id = makeColumn("id", "bigint", { autoIncrement: true, constraints: { primaryKey: true } });
const changes = [
  { createTable: { tableName: "customers", columns: [id, makeColumn("name", "varchar(40)", { constraints: { unique: true } })] } },
  { createTable: { tableName: "bookings", remarks: "accepted requests", columns: [
    id,
    makeColumn("customer", "bigint", { constraints: { references: "customers(id)", foreignKeyName: "booking_customer" } }),
    makeColumn("price", "decimal(12,2)", { defaultValueNumeric: 0 }),
  ] } },
  { createIndex: { tableName: "bookings", indexName: "by_customer", columns: [makeColumn("customer")] } },
  { createSequence: { sequenceName: "invoice_numbers", startValue: 100 } },
  { insert: { tableName: "customers", columns: [makeColumn("name", "text", { value: "a" })] } },
  { sql: { sql: "INSERT INTO bookings (customer) VALUES (1); SAVEPOINT nested; DELETE FROM bookings; ROLLBACK TO nested" } },
  { addColumn: { tableName: "bookings", columns: [makeColumn("cargo", "jsonb")] } },
  { renameColumn: { tableName: "customers", oldColumnName: "name", newColumnName: "legal_name" } },
];

const directory = fs.mkdtempSync(`${os.tmpdir()}/liquibase-`);

function runLiquibase(...commandArguments) {
  const { NODE_PATH, PGHOST, PGPORT, PGDATABASE, PGUSER, PGPASSWORD } = process.env;
  return execFileSync("bash", [
    `${NODE_PATH}/liquibase/dist/liquibase/liquibase`, "--show-banner=false",
    `--url=jdbc:postgresql://${PGHOST}:${PGPORT}/${PGDATABASE}`, `--username=${PGUSER}`, ...commandArguments,
  ], {
    cwd: directory,
    encoding: "utf8",
    env: { ...process.env, LIQUIBASE_COMMAND_PASSWORD: PGPASSWORD },
  });
}

try {
  const databaseChangeLog = changes.map((change, index) => ({ changeSet: { id: `${index}`, author: "test", changes: [change] } }));
  fs.writeFileSync(`${directory}/changes.json`, JSON.stringify({ databaseChangeLog }));
  runLiquibase("update", "--changelog-file=changes.json");
  runLiquibase("rollback-count", "--count=1", "--changelog-file=changes.json");
  runLiquibase("generate-changelog", "--changelog-file=generated.json");
  // Independent changes may come in any order.
  const generated = JSON.parse(fs.readFileSync(`${directory}/generated.json`)).databaseChangeLog;
  console.log(generated.map(({ changeSet }) => JSON.stringify(changeSet.changes)).sort().join("\n"));
  console.log(runLiquibase("execute-sql", "--sql=SELECT name, price, cargo FROM bookings JOIN customers c ON c.id = customer"));
  console.log("done");
} finally {
  fs.rmSync(directory, { recursive: true });
}
