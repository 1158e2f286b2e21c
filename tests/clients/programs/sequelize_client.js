// Usage: sequelize_client.js URL. Prints what it observes.
const { DataTypes, Sequelize } = require("sequelize");

const sequelize = new Sequelize(process.argv[2].split("?")[0], { logging: false, timezone: "+05:30" });
const printJson = (value) => console.log(JSON.stringify(value));
const printSorted = (rows) => console.log(rows.map((row) => JSON.stringify(row)).sort().join("\n"));

function defineModels(addedColumns) {
  const Account = sequelize.define("account", {
    email: { type: DataTypes.STRING(40), unique: true },
    state: { type: DataTypes.ENUM("open", "closed"), defaultValue: "open" },
    ...addedColumns,
  });
  const Entry = sequelize.define(
    "entry",
    { amount: DataTypes.INTEGER, details: DataTypes.JSONB },
    { indexes: [{ fields: ["accountId", "amount"] }] },
  );
  Account.hasMany(Entry, { onDelete: "CASCADE" });
  return { Account, Entry };
}

async function main() {
  const firstModels = defineModels({});
  await sequelize.sync();
  await firstModels.Account.create({ email: "a", createdAt: new Date(0) });

  const { Account, Entry } = defineModels({
    balance: { type: DataTypes.DECIMAL(18, 2), allowNull: false, defaultValue: 0, comment: "In EUR" },
  });
  await sequelize.sync({ alter: true });
  const schema = sequelize.getQueryInterface();
  await sequelize.transaction(async (transaction) => {
    await schema.changeColumn("entries", "amount", { type: DataTypes.BIGINT, allowNull: false }, { transaction });
    await schema.addIndex("accounts", ["state"], { transaction });
  });
  for (const table of (await schema.showAllTables()).sort()) {
    printSorted(Object.entries(await schema.describeTable(table)));
    printSorted((await schema.showIndex(table)).map(({ definition, fields }) => [definition, fields]));
    printSorted(await schema.getForeignKeyReferencesForTable(table));
  }

  await sequelize.transaction(async (transaction) => {
    const account = await Account.findOne({ where: { email: "a" }, lock: true, transaction });
    await account.increment({ balance: 7 }, { transaction });
    await Entry.bulkCreate([3, 4].map((amount) => ({ accountId: 1, amount, details: { amount } })), { transaction });
    await sequelize
      .transaction({ transaction }, (savepoint) => Account.create({ email: "a" }, { transaction: savepoint }))
      .catch((error) => printJson([error.name, error.fields]));
  });
  await Account.upsert({ email: "a", state: "closed" });
  printJson((await Account.findCreateFind({ where: { email: "b" } }))[1]);
  const account = await Account.findOne({ include: { model: Entry, where: { "details.amount": 4 } } });
  printJson([account.state, account.balance, account.createdAt, account.entries.length]);
  printJson(await sequelize.query(`SELECT "createdAt"::text FROM accounts WHERE id = 1`, { plain: true }));
  await sequelize.drop({});
  printJson(await schema.showAllTables());
  await sequelize.close();
}

main();
