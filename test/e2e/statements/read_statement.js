// Prints, as JSON, what each of two third-party parsers reads from the camt.053 file in the first argument.
import { readFileSync } from "node:fs";
import { parseCamt053 } from "camt-parser";
import { CashManagementEndOfDayReport } from "iso20022.js";

const xml = readFileSync(process.argv[2], "utf8");
console.log(JSON.stringify({
  camtParser: (await parseCamt053(xml)).statements[0],
  iso20022: CashManagementEndOfDayReport.fromXML(xml).statements[0],
}));
