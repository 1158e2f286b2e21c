// Usage: typeorm_client.js URL. Generates and runs two migrations, and prints what it observes.
const { DataSource, EntitySchema } = require("typeorm");

const printJson = (value) => console.log(JSON.stringify(value));

function defineEntities(version) {
  const account = {
    name: "account",
    columns: {
      id: { type: "bigint", primary: true, generated: "increment" },
      email: { type: "varchar", length: 40, unique: true, nullable: version === 1 },
      state: { type: "enum", enum: ["open", "closed", "frozen"].slice(0, version + 1), default: "open" },
      openedAt: { type: "timestamptz", createDate: true, select: false },
    },
  };
  const entry = {
    name: "entry",
    columns: {
      id: { type: "int", primary: true, generated: "increment" },
      amount: { type: "int" },
      tags: { type: "text", array: true, default: [] },
    },
    relations: { account: { type: "many-to-one", target: "account", onDelete: "CASCADE" } },
  };
  if (version === 2) {
    account.columns.balance = { type: "numeric", precision: 18, scale: 2, default: 0, comment: "In EUR" };
    entry.columns.details = { type: "jsonb", default: {} };
    entry.indices = [{ columns: ["amount"], where: "amount > 9" }];
    entry.checks = [{ expression: "amount <> 0" }];
  }
  return [new EntitySchema(account), new EntitySchema(entry)];
}

// Returns the statements that would make the database match the entities.
async function generateMigration(source) {
  return (await source.driver.createSchemaBuilder().log()).upQueries.map(({ query }) => query);
}

async function connectAndMigrate(version) {
  const url = process.argv[2].split("?")[0];
  const source = await new DataSource({ type: "postgres", url, entities: defineEntities(version) }).initialize();
  const statements = await generateMigration(source);
  console.log(statements.join("\n"));
  source.migrations.push({
    name: `Ledger170000000000${version}`,
    async up(runner) {
      for (const statement of statements) await runner.query(statement);
    },
  });
  await source.runMigrations();
  printJson(await generateMigration(source));
  return source;
}

async function main() {
  let source = await connectAndMigrate(1);
  await source.manager.save("account", { email: "a" });
  await source.destroy();

  source = await connectAndMigrate(2);
  await source.transaction(async (manager) => {
    const account = await manager.findOne("account", { where: { email: "a" }, lock: { mode: "pessimistic_write" } });
    await manager.increment("account", { id: account.id }, "balance", 7);
    await manager.save("entry", [3, 4, 5].map((amount) => ({ account, amount })));
    await manager
      .transaction((savepoint) => savepoint.insert("entry", { account, amount: 0 }))
      .catch((error) => printJson(error.code));
  });
  await source.manager.upsert("account", { email: "a", state: "frozen" }, ["email"]);
  printJson(await source.manager.findAndCount("entry", { relations: ["account"], order: { id: "DESC" }, take: 2 }));
  printJson(await source.query("SELECT name FROM migrations ORDER BY id"));
  await source.dropDatabase();
  printJson((await generateMigration(source)).length);
  await source.destroy();
}

main();
