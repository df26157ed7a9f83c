package blindnotary.phone;

import android.webkit.WebStorage;
import androidx.webkit.WebStorageCompat;
import androidx.webkit.WebViewFeature;
import com.facebook.react.bridge.Promise;
import com.facebook.react.bridge.ReactApplicationContext;
import com.facebook.react.bridge.ReactContextBaseJavaModule;
import com.facebook.react.bridge.ReactMethod;
import com.facebook.react.bridge.UiThreadUtil;

/** Deletes all that any site has stored in the app's WebViews: cookies, storage, caches and service workers. */
public final class WebStorageModule extends ReactContextBaseJavaModule {
  static final String NAME = "BlindnotaryWebStorage";

  WebStorageModule(ReactApplicationContext context) {
    super(context);
  }

  @Override
  public String getName() {
    return NAME;
  }

  /** Rejects if the WebView is too old, since the older `deleteAllData` leaves caches and service workers. */
  @ReactMethod
  public void deleteBrowsingData(Promise promise) {
    UiThreadUtil.runOnUiThread(
        () -> {
          try {
            if (WebViewFeature.isFeatureSupported(WebViewFeature.DELETE_BROWSING_DATA)) {
              WebStorageCompat.deleteBrowsingData(WebStorage.getInstance(), () -> promise.resolve(null));
            } else {
              promise.reject("outdated", "this phone can't erase a bank's login: update Android System WebView");
            }
          } catch (RuntimeException error) {
            promise.reject(error);
          }
        });
  }
}
