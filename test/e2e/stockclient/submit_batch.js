// submit_batch.js ADDRESS TLS_DIRECTORY REQUEST_JSON [anonymous]
// Calls Submit with the files of "wickerline keys tls", and prints the TLS implementation and the answer as JSON.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const [address, tlsDirectory, requestJson, mode] = process.argv.slice(2);
const readTlsFile = (name) => readFileSync(join(tlsDirectory, name));
const clientFiles = mode === "anonymous" ? [] : [readTlsFile("client.key"), readTlsFile("client.pem")];
const definition = protoLoader.loadSync(join(import.meta.dirname, "../../../proto/wickerline/v1/api.proto"));
const { SettlementService } = grpc.loadPackageDefinition(definition).wickerline.v1;
const client = new SettlementService(address, grpc.credentials.createSsl(readTlsFile("ca.pem"), ...clientFiles));

client.Submit({ ...JSON.parse(requestJson), waitMs: 60_000 }, (error, response) => {
  console.log(JSON.stringify({
    boringssl: process.versions.boringssl, error: error?.message, outcome: response?.operations[0].outcome,
  }));
  client.close();
});
