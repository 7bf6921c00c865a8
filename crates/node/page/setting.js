// A choice that the browser keeps. Any program that later has this port can read or change it, so it is never a secret.

import { redraw } from "./state.js";

/** @template T */
export class Setting {
  /** @type {T | undefined} */
  value;

  /**
   * @param {string} name
   * @param {(value: T) => boolean} isSound
   */
  constructor(name, isSound) {
    this.name = name;
    try {
      const saved = JSON.parse(localStorage.getItem(name) ?? "");
      if (isSound(saved)) this.value = saved;
    } catch {
      // Nothing is saved, or the browser allows no storage.
    }
  }

  /** @param {T | undefined} value */
  set(value) {
    this.value = value;
    redraw();
    if (value === undefined) localStorage.removeItem(this.name);
    else localStorage.setItem(this.name, JSON.stringify(value));
  }
}
