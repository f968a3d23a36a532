import { generateRecoveryCode, requestPersistentStorage, type Wallet } from "@signonce/sdk";
import { getElement, handleForm, setText, setVisible } from "./common.js";
import { UserError } from "./errors.js";

const STEP_SELECTORS = ["#setup", "#backup", "#verification"] as const;

function showStep(visibleSelector: (typeof STEP_SELECTORS)[number] | undefined): void {
  for (const selector of STEP_SELECTORS) setVisible(selector, selector === visibleSelector);
}

function removeSeparators(code: string): string {
  return code.toLowerCase().replace(/[\s\p{Dash}]/gu, "");
}

/**
 * Calls `createWallet` only once the user has the recovery code, so that a reload cannot leave a wallet whose code is lost. If the
 * browser may evict the key, the user must enter that code.
 */
export function runSetup(createWallet: (recoveryCode: string) => Promise<Wallet>): Promise<Wallet> {
  let recoveryCode = "";
  showStep("#setup");
  return new Promise((resolve) => {
    const finishSetup = async () => {
      resolve(await createWallet(recoveryCode));
      recoveryCode = "";
      setText("#recovery-code", "");
      showStep(undefined);
    };
    handleForm("#create", () => {
      recoveryCode = generateRecoveryCode();
      setText("#recovery-code", recoveryCode);
      showStep("#backup");
    });
    handleForm("#confirm-backup", async () =>
      (await requestPersistentStorage()) ? finishSetup() : showStep("#verification"),
    );
    handleForm("#verify-backup", (getField) => {
      if (removeSeparators(getField("code")) === removeSeparators(recoveryCode)) return finishSetup();
      throw new UserError("That is not your recovery code. Show it again, and compare each character.");
    });
    getElement("#show-backup").addEventListener("click", () => showStep("#backup"));
  });
}
