// Moving the borrower between tabs. Firefox for Android has no windows.

/** False if the tab has been closed. */
export async function raise(tabId: number | undefined): Promise<boolean> {
  if (tabId === undefined) return false;
  const tab = await chrome.tabs.update(tabId, { active: true }).catch(() => undefined);
  if (tab && "windows" in chrome) await chrome.windows.update(tab.windowId, { focused: true }).catch(() => {});
  return tab !== undefined;
}

export async function raiseSelf(): Promise<void> {
  await raise((await chrome.tabs.getCurrent())?.id);
}

export async function closeSelf(): Promise<void> {
  await chrome.tabs.remove((await chrome.tabs.getCurrent())!.id!);
}
