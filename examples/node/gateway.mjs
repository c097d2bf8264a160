// A client for `amalgam gateway`, with no dependencies. Copy it into your project.
import { Buffer } from "node:buffer";
import { setTimeout as sleep } from "node:timers/promises";

const GATEWAY = process.env.AMALGAM_GATEWAY ?? "http://127.0.0.1:7480";
const PASSWORD = process.env.AMALGAM_GATEWAY_PASSWORD ?? "";
const PATIENCE_MS = 30_000;
/** The status of each of the gateway's errors. "refused" has any other from 400 to 499. */
const STATUSES = new Map([
  ["aborted", 409],
  ["unchanged", 409],
  ["rejected", 422],
  ["unavailable", 503],
  ["unknown", 504],
]);

/** @typedef {string | {base64: string}} Data */
/** @typedef {{user: string, uid: number, host: number, server: string | null}} Identity */

/** The gateway's error. A handler throws one with `error: "rejected"` to turn its call down. */
export class Problem extends Error {
  /** @param {{error: string, message: string, retry?: boolean, reason?: string, id?: string,
   *   plan_call?: number}} body */
  constructor({ error, message, retry = false, reason, id, plan_call }) {
    super(message);
    this.error = error;
    this.retry = retry;
    this.reason = reason;
    this.id = id;
    this.plan_call = plan_call;
  }
}

/**
 * Writes bytes and big integers as the gateway takes them.
 * @this {Record<string, unknown>}
 * @param {string} field
 * @param {unknown} value
 * @returns {unknown}
 */
function encode(field, value) {
  const original = this[field];
  if (original instanceof Uint8Array) return { base64: Buffer.from(original).toString("base64") };
  // JSON would round a large number, and turn NaN into null, which means "no bound".
  if (typeof value === "number" && !Number.isSafeInteger(value)) {
    throw new Problem({ error: "refused", message: `${field} must be a safe integer or a BigInt` });
  }
  return typeof value === "bigint" ? `${value}` : value;
}

/**
 * Sends one request. Any error but a Problem means that the response was lost.
 * @param {string} path
 * @param {object} [body] Without it, the request is a GET.
 * @param {Record<string, string>} [headers]
 * @returns {Promise<any>}
 */
export async function request(path, body, headers) {
  const response = await fetch(`${GATEWAY}/v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${PASSWORD}`, ...headers },
    body: JSON.stringify(body, encode),
  });
  const answer = /** @type {any} */ (await response.json());
  const { status } = response;
  if (status === 200) return answer;
  const isRefusal = answer?.error === "refused" && status >= 400 && status < 500;
  const fits = isRefusal || STATUSES.get(answer?.error) === status;
  if (fits && typeof answer.retry === "boolean") throw new Problem(answer);
  throw new Error(`a response of ${status} was not the gateway's`);
}

/**
 * Before a commit, a lost response is a reason to abort and try again.
 * @param {unknown} error
 * @returns {Problem}
 */
function asProblem(error) {
  if (error instanceof Problem) return error;
  const message = `no response from ${GATEWAY}: ${error}`;
  return new Problem({ error: "aborted", reason: "failure", retry: true, message });
}

/** An owner's or a handler's part in a transaction. */
export class Txn {
  /** @type {Problem | undefined} */
  #abort;
  #answered = 0;
  #sent = 0;
  #underWay = 0;
  /** Its work may run again, so no part of it may commit early. */
  isRetried = false;
  mayHaveCommitted = false;

  /**
   * A handler is also told who calls, who owns the transaction, and whether it may only read.
   * @param {{handle: string, id: string, called_by?: Identity | null, owned_by?: Identity | null,
   *   read_only?: boolean}} opened
   */
  constructor({ handle, id, called_by = null, owned_by = null, read_only = false }) {
    this.calledBy = called_by;
    this.ownedBy = owned_by;
    this.isReadOnly = read_only;
    this.path = `transactions/${handle}`;
    this.id = id;
  }

  /**
   * Sends one request. By the count of answers, a gateway notices that it has been rolled back,
   * and by the request's number, that something has sent it twice.
   * @param {string} operation
   * @param {object} body
   * @returns {Promise<any>}
   */
  async post(operation, body = {}) {
    if (this.isRetried && ["checkpoint", "hand-over"].includes(operation)) {
      throw new Problem({ error: "refused", message: `work under transact cannot ${operation}` });
    }
    try {
      const headers = {
        "amalgam-answered": `${this.#answered}`,
        "amalgam-request": `${this.#sent++}`,
      };
      const answer = await request(`${this.path}/${operation}`, body, headers);
      if (operation !== "keep-alive") this.#answered++;
      return answer;
    } catch (error) {
      if (error instanceof Problem && error.error === "rejected") this.#answered++;
      throw error;
    }
  }

  /**
   * Sends an operation, such as "call", "get" or "put". After a lost response all others fail.
   * @param {string} operation
   * @param {object} body
   * @returns {Promise<any>}
   */
  async send(operation, body = {}) {
    if (operation === "commit") return this.commit();
    if (["reply", "checkpoint", "hand-over"].includes(operation)) this.#vetoUnawaited();
    if (this.#abort) throw this.#abort;
    const weight = operation === "keep-alive" ? 0 : 1;
    this.#underWay += weight;
    try {
      return await this.post(operation, body);
    } catch (error) {
      const problem = asProblem(error);
      if (problem.error === "aborted") this.#abort ??= problem;
      throw problem;
    } finally {
      this.#underWay -= weight;
    }
  }

  /** A request that is still on its way could be overtaken, and the rest commit without it. */
  #vetoUnawaited() {
    if (this.#underWay === 0) return;
    const message = "a request was not awaited";
    this.#abort ??= new Problem({ error: "aborted", reason: "vetoed", message });
  }

  /**
   * Commits. Unlike a call, a commit may be sent again until its outcome is known.
   * @returns {Promise<void>}
   */
  async commit() {
    this.#vetoUnawaited();
    if (this.#abort) {
      await this.post("abort").catch(() => {}); // Otherwise the idle timer aborts it.
      throw this.#abort;
    }
    this.mayHaveCommitted = true;
    for (const end = Date.now() + PATIENCE_MS; Date.now() < end; await sleep(100)) {
      try {
        return void (await this.post("commit"));
      } catch (error) {
        this.mayHaveCommitted = !(error instanceof Problem && STATUSES.get(error.error) === 409);
        if (!this.mayHaveCommitted) throw error;
      }
    }
    throw new Problem({ error: "unknown", message: `${this.id} may have committed`, id: this.id });
  }
}

/**
 * Runs `work` in a transaction and commits it. It may run several times, and one run at most takes effect.
 * @template T
 * @param {(txn: Txn) => Promise<T>} work
 * @returns {Promise<T>}
 */
export async function transact(work) {
  const end = Date.now() + PATIENCE_MS;
  /** @type {number | undefined} */
  let age;
  for (let pause = 2; ; pause = Math.min(2 * pause, 200)) {
    let txn;
    try {
      const begun = await request("transactions", { age }).catch((error) => {
        throw asProblem(error);
      });
      age = begun.age;
      txn = new Txn(begun);
      return await attempt(txn, work);
    } catch (error) {
      if (txn?.mayHaveCommitted) throw error;
      const mayPass = error instanceof Problem && (error.retry || error.error === "unavailable");
      if (!(mayPass && Date.now() < end)) throw error;
      age ??= 0;
      await sleep(pause * Math.random());
    }
  }
}

/**
 * @template T
 * @param {Txn} txn
 * @param {(txn: Txn) => Promise<T>} work
 * @returns {Promise<T>}
 */
async function attempt(txn, work) {
  txn.isRetried = true;
  let result;
  try {
    result = await work(txn);
  } catch (error) {
    if (txn.mayHaveCommitted) throw error;
    // An error such as "out of stock" counts only if what the work has read still stands.
    const doubt = await txn.send("confirm").catch(asProblem);
    await txn.post("abort").catch(() => {}); // Otherwise the idle timer aborts it.
    if (doubt instanceof Problem && doubt.error !== "aborted") throw asProblem(`${doubt}`);
    throw doubt.retry ? doubt : error;
  }
  await txn.commit();
  return result;
}

/**
 * Handles the calls to one of the gateway's services, through restarts of the gateway.
 * @param {string} service
 * @param {(txn: Txn, request: Data) => Promise<Data>} handler
 * @returns {Promise<never>}
 */
export async function serve(service, handler) {
  for (;;) {
    try {
      const { call } = await request(`services/${encodeURIComponent(service)}/next-call`, {});
      if (call) void answer(new Txn(call), (txn) => handler(txn, call.request));
    } catch (error) {
      if (error instanceof Problem && error.error === "refused") throw error;
      await sleep(100);
    }
  }
}

/**
 * @param {Txn} txn
 * @param {(txn: Txn) => Promise<Data>} handle
 * @returns {Promise<void>}
 */
async function answer(txn, handle) {
  try {
    const ending = await handle(txn).then(
      (reply) => ({ reply }),
      (error) => (error?.error === "rejected" ? { reject: error.message } : Promise.reject(error)),
    );
    await txn.send("reply", ending);
  } catch (error) {
    const reason = (error instanceof Problem && error.reason) || "vetoed";
    // This fails if the call is over already.
    await txn.post("reply", { abort: { reason, message: `${error}` } }).catch(() => {});
  }
}
