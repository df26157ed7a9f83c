package blindnotary.phone;

import android.webkit.WebStorage;
import com.facebook.react.bridge.Promise;
import com.facebook.react.bridge.ReactApplicationContext;
import com.facebook.react.bridge.ReactContextBaseJavaModule;
import com.facebook.react.bridge.ReactMethod;
import com.facebook.react.bridge.UiThreadUtil;

/** Deletes every origin's local storage, databases and files, which react-native-webview does only on iOS. */
public final class WebStorageModule extends ReactContextBaseJavaModule {
  static final String NAME = "BlindnotaryWebStorage";

  WebStorageModule(ReactApplicationContext context) {
    super(context);
  }

  @Override
  public String getName() {
    return NAME;
  }

  @ReactMethod
  public void deleteAllData(Promise promise) {
    UiThreadUtil.runOnUiThread(
        () -> {
          try {
            WebStorage.getInstance().deleteAllData();
            promise.resolve(null);
          } catch (RuntimeException error) {
            promise.reject(error);
          }
        });
  }
}
