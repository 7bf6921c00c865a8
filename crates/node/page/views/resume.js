// Telling a restored or copied wallet where to go on handing out addresses.

import { post } from "../api.js";
import { Task } from "../task.js";
import { field, form, submitButton } from "../widgets.js";

const task = new Task();

/**
 * Shown only while `refused` has failed for want of it.
 * @param {string} key
 * @param {Task} refused
 */
export function resumeForm(key, refused) {
  const resume = async (/** @type {Record<string, string>} */ values) => {
    const index = (values[key] ?? "").trim();
    if (!/^\d{1,9}$/.test(index)) throw new Error("The index must be a whole number.");
    await post("/v1/wallet/receive", { resume_from: Number(index) });
    refused.dismiss();
  };
  return (
    refused.code === "resume_required" &&
    form(
      key,
      task,
      resume,
      field("First index that no payer was given", key, { inputmode: "numeric" }),
      task.problem(),
      submitButton("Resume from there", task),
    )
  );
}
