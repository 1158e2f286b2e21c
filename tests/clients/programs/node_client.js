// Prints what it observes. The argument is the connection URL.
const { Pool } = require("pg");
const Cursor = require("pg-cursor");

const print = (value) => console.log(JSON.stringify(value));

async function main() {
  const pool = new Pool({ connectionString: process.argv[2], max: 4 });
  await pool.query(`CREATE TABLE node_items (id int PRIMARY KEY, amount numeric(8, 2),
    at timestamptz, tags text[], details jsonb, digest bytea)`);
  const insert = (id) => pool.query({
    name: "insert",
    text: "INSERT INTO node_items VALUES ($1, $2, $3, $4, $5, $6) RETURNING *",
    values: [id, id / 3, new Date(1e12), ["a", 'b "c"', null], { id }, Buffer.from([0, id])],
  });
  for (const result of await Promise.all([1, 2, 3, 4, 5, 6, 7].map(insert))) print(result.rows);
  await insert(1).catch((error) => print([error.code, error.constraint, error.detail]));

  const client = await pool.connect();
  await client.query("BEGIN");
  print((await client.query("DELETE FROM node_items WHERE id = ANY ($1)", [[1, 2]])).rowCount);
  await client.query("ROLLBACK");
  const cursor = client.query(new Cursor("SELECT id FROM node_items WHERE id > $1 ORDER BY id", [0]));
  for (let rows; (rows = await cursor.read(3)).length > 0;) print(rows);
  client.release();
  await pool.query("DROP TABLE node_items");
  await pool.end();
}

main();
