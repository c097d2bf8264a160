// `node berths.mjs serve` handles the store "berths" of host 0. `node berths.mjs book BERTH` is an owner.
import { Problem, serve, transact } from "./gateway.mjs";

const [command, berth] = process.argv.slice(2);

if (command === "serve") {
  await serve("berths", async (txn, key) => {
    const { value } = await txn.send("get", { key, for_update: true });
    if (value !== null) throw new Problem({ error: "rejected", message: "that berth is taken" });
    await txn.send("put", { key, value: txn.id });
    return "booked";
  });
} else if (command === "book" && berth) {
  const crates = await transact(async (txn) => {
    const stock = await txn.send("call", { host: 1, service: "inventory", request: "add tea 10" });
    await txn.send("call", { host: 0, service: "berths", request: berth });
    return stock.reply;
  });
  console.log(`${crates} crates`);
} else {
  console.error("usage: node berths.mjs serve | book BERTH");
  process.exitCode = 2;
}
