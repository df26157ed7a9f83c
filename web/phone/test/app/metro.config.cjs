// Lets Metro bundle the example where it lies, with this package's modules.

const { join } = require("node:path");
const { getDefaultConfig, mergeConfig } = require("@react-native/metro-config");

const phone = join(__dirname, "../..");
module.exports = mergeConfig(getDefaultConfig(phone), {
  projectRoot: phone,
  maxWorkers: 4,
  watchFolders: [phone, join(phone, "../../examples/ledgerlight/app")],
  resolver: {
    useWatchman: false,
    nodeModulesPaths: [join(phone, "node_modules")],
    extraNodeModules: { "blindnotary-react-native": phone },
  },
});
