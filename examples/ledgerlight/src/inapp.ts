// The script of the page that a phone's browser opens in the app.

import { extensionStatus, requestProof, returnToBrowser } from "blindnotary/page";

import { type Asked, call, element, explain, replyOf, showCard, upload } from "./borrower.js";

const link = location.pathname;
const confirm = element<HTMLButtonElement>("confirm");

/** Resolves with the id of the card to show. */
async function prove(): Promise<string> {
  const { reference, signed } = await call<Asked>(`${link}/ask`, {});
  let settled: Response | undefined;
  async function deliver(proof: BodyInit): Promise<void> {
    showCard("sending");
    settled = await upload(`${link}/proof`, proof);
  }
  const answer = await requestProof(signed, { deliver });
  if (settled) {
    const { page } = await replyOf<{ page: string }>(settled);
    element("back").onclick = () => returnToBrowser(page);
    confirm.hidden = true;
    returnToBrowser(page);
    return "held";
  }
  if (answer.status !== "not_shared" || !answer.report) return answer.status;
  await call(`/applications/${reference}/report`, answer.report);
  return "reported";
}

confirm.onclick = async () => {
  confirm.disabled = true;
  showCard("asking");
  showCard(await prove().catch(explain));
  confirm.disabled = false;
};

if (element("whose").hidden) showCard("expired");
else if (extensionStatus() === "ready") confirm.hidden = false;
else showCard("unsupported");
