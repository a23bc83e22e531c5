// Which operations a client sends under each protocol.
import { ProtocolTooOldError } from "./errors.js";
import { requiresBatchVersion2, type Operation } from "./operation.js";

/** The first protocol with batches of version 2. Under an earlier one a chain only upgrades, and answers open holds. */
export const IDENTITY_PROTOCOL_VERSION = 5;
/** The first protocol that refuses an operation with a linked identifier. */
export const LINK_REFUSAL_PROTOCOL_VERSION = 6;
/** The first protocol whose ledger consumes the folded form of an ID. */
export const FOLDED_ID_PROTOCOL_VERSION = 6;
const MIN_HOLD_PROTOCOL_VERSION = 2;

function getRequiredProtocolVersion(operation: Operation): number {
  if (requiresBatchVersion2(operation)) return IDENTITY_PROTOCOL_VERSION;
  if (operation.kind === "govern") return 1;
  const isAnswer = operation.kind === "accept" || operation.kind === "reject";
  return isAnswer ? MIN_HOLD_PROTOCOL_VERSION : IDENTITY_PROTOCOL_VERSION;
}

/** Returns the error for the first of operations that a client does not send under protocolVersion. */
export function findProtocolError(operations: readonly Operation[], protocolVersion: number): Error | undefined {
  const operation = operations.find((candidate) => getRequiredProtocolVersion(candidate) > protocolVersion);
  return (
    operation &&
    new ProtocolTooOldError(
      `${operation.kind} ${JSON.stringify(operation.id)} needs protocol ${getRequiredProtocolVersion(operation)}, ` +
        `and the chain runs protocol ${protocolVersion}; activate protocol ${IDENTITY_PROTOCOL_VERSION}`,
    )
  );
}
