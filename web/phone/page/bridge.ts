// A page's end of react-native-webview's bridge.

declare global {
  interface Window {
    ReactNativeWebView: { postMessage(text: string): void };
    blindnotaryHear?: (json: string) => void;
  }
}

export function post<Message>(message: Message): void {
  window.ReactNativeWebView.postMessage(JSON.stringify(message));
}

export function hear<Message>(listener: (message: Message) => void): void {
  window.blindnotaryHear = (json) => listener(JSON.parse(json) as Message);
}
