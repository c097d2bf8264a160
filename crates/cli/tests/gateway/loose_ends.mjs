// The Node example's client, against a gateway that this file plays.
import assert from "node:assert/strict";

import { Problem, transact } from "../../../../examples/node/gateway.mjs";

/** The operations that `transact` sends for this work. `call` gives the response to each call. */
async function sentFor(work, call) {
  const sent = [];
  globalThis.fetch = async (url) => {
    sent.push(url.split("/").pop());
    return sent.at(-1) === "call" ? call() : Response.json({ handle: "h", id: "0.1.1", age: 1 });
  };
  await transact(work).catch(() => {});
  return sent.join(" ");
}

const responses = [Response.json({}), Response.json({ error: "Bad Gateway" }, { status: 502 })];
const swallow = (txn) => txn.send("call").catch(() => {});
assert.equal(
  await sentFor(swallow, () => responses.pop()),
  "transactions call abort transactions call commit",
);
assert.equal(await sentFor((txn) => txn.send("checkpoint")), "transactions confirm abort");
const forget = async (txn) => void txn.send("call");
assert.equal(await sentFor(forget, () => new Promise(() => {})), "transactions call abort");
for (const commit of [(txn) => txn.commit(), (txn) => txn.send("commit")]) {
  const later = [new Problem({ error: "aborted", retry: true, message: "of another transaction" })];
  const work = (txn) => commit(txn).then(() => later.length && Promise.reject(later.pop()));
  assert.equal(await sentFor(work), "transactions commit");
}
