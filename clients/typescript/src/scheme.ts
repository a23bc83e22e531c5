// Reads of the scheme's controls. Each is proven against the header of a current block, and needs protocol 5.
import { decode, validateCurrency, validateName, type Reader } from "./codec.js";
import { ProtocolTooOldError } from "./errors.js";
import type { Network } from "./network.js";
import { IDENTITY_PROTOCOL_VERSION } from "./protocol.js";
import { verifyRecords } from "./state_proof.js";
import { fetchProof } from "./state_reads.js";

const SCHEME_RECORD_PREFIX = "scheme/";
const SUM_BYTES = 16;

export interface Suspension {
  member: string;
  /** "member", "operator" or "vote". */
  authority: string;
  /** "debits", "credits" or "all". */
  scope: string;
  reason: string;
  startMs: bigint;
  /** The first block time without the operator's suspension, and otherwise 0. */
  lapsesAtMs: bigint;
}

/** An entry of the directory, with the account that its member has chosen in each currency. */
export interface Agent {
  code: string;
  member: string;
  accounts: { currency: string; account: string }[];
}

/** The minor units of one currency that an issuer has issued and redeemed under protocol 5. */
export interface Issuance {
  issued: bigint;
  redeemed: bigint;
}

function readSuspension(reader: Reader): Suspension {
  return {
    member: reader.readString(),
    authority: reader.readString(),
    scope: reader.readString(),
    reason: reader.readString(),
    startMs: reader.readInt64(),
    lapsesAtMs: reader.readInt64(),
  };
}

function readAgent(reader: Reader): Agent {
  return {
    code: reader.readString(),
    member: reader.readString(),
    accounts: reader.readList(() => ({ currency: reader.readString(), account: reader.readString() })),
  };
}

function readSum(reader: Reader): bigint {
  return BigInt(`0x${reader.readFixed(SUM_BYTES).toString("hex")}`);
}

export class SchemeReader {
  constructor(
    private readonly network: Network,
    private readonly computeDeadlineMs: () => number,
  ) {}

  /** Returns the suspensions in force, in order of member. */
  async listSuspensions(): Promise<Suspension[]> {
    return [...(await this.#fetchRecords("suspension/", readSuspension)).values()];
  }

  /** Returns the directory of agents, in order of code. */
  async listAgents(): Promise<Agent[]> {
    return [...(await this.#fetchRecords("agent/", readAgent)).values()];
  }

  /** Returns the sponsor of every participant, by the participant's name. */
  listSponsors(): Promise<Map<string, string>> {
    return this.#fetchRecords("sponsor/", (reader, byteCount) => reader.readFixed(byteCount).toString());
  }

  /** Returns the accounts of each payment key of member that is limited to some, by the key's hexadecimal digits. */
  listKeyAccounts(member: string): Promise<Map<string, string[]>> {
    const prefix = `key-accounts/${validateName("member", member)}/`;
    return this.#fetchRecords(prefix, (reader) => reader.readList(() => reader.readString()));
  }

  /** Returns the sum of all balances in currency, in minor units. */
  async getSupply(currency: string): Promise<bigint> {
    return (await this.#fetchRecords("supply/", readSum)).get(validateCurrency(currency)) ?? 0n;
  }

  /** Returns the sums of each issuer that has issued or redeemed currency. */
  listIssuances(currency: string): Promise<Map<string, Issuance>> {
    const prefix = `issuance/${validateCurrency(currency)}/`;
    return this.#fetchRecords(prefix, (reader) => ({ issued: readSum(reader), redeemed: readSum(reader) }));
  }

  /** Returns the decoded records with prefix, by the rest of their keys. */
  async #fetchRecords<T>(prefix: string, read: (reader: Reader, byteCount: number) => T): Promise<Map<string, T>> {
    const start = SCHEME_RECORD_PREFIX + prefix;
    const records = await this.network.fetchAnswer(this.computeDeadlineMs(), async (attempt) => {
      const { header, proof } = await fetchProof(this.network, attempt, "ListSchemeRecords", { prefix });
      return verifyRecords(header.stateHash, { start, end: `${start}\xff` }, proof);
    });
    if (this.network.getProtocolVersion() < IDENTITY_PROTOCOL_VERSION) {
      throw new ProtocolTooOldError(`the scheme's records need protocol ${IDENTITY_PROTOCOL_VERSION}`);
    }
    return new Map(
      records.map(({ key, value }) => [key.slice(start.length), decode(value, (reader) => read(reader, value.length))]),
    );
  }
}
