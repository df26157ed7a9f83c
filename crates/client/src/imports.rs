//! A test that the crate can be read in order: its files import each other in no large circle.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
};

use syn::{Item, UseTree, visit::Visit};

/// The most files that may all reach each other.
const MAX_CIRCLE: usize = 3;

/// A path as it is written, or a module's from the crate's root.
type Path = Vec<String>;

/// What one file names, apart from its tests.
#[derive(Default)]
struct Names {
    /// What each `use` calls its path.
    imported: BTreeMap<String, Path>,
    paths: Vec<Path>,
}

impl Names {
    fn import(&mut self, mut path: Path, tree: &UseTree) {
        let (last, alias) = match tree {
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.import(path, &step.tree);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.import(path.clone(), tree));
            }
            UseTree::Glob(_) => return self.paths.push(path),
            UseTree::Name(name) => (&name.ident, None),
            UseTree::Rename(name) => (&name.ident, Some(name.rename.to_string())),
        };
        path.extend((last != "self").then(|| last.to_string()));
        self.imported.insert(alias.or(path.last().cloned()).unwrap(), path.clone());
        self.paths.push(path);
    }
}

impl Visit<'_> for Names {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.import(Path::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.paths.push(path.segments.iter().map(|step| step.ident.to_string()).collect());
        }
        syn::visit::visit_path(self, path);
    }

    fn visit_item_mod(&mut self, _: &syn::ItemMod) {}
}

#[derive(Default)]
struct Crate(BTreeMap<Path, Names>);

impl Crate {
    /// Adds a module and those that it declares.
    fn read(&mut self, module: Path, source: &impl Fn(&str) -> String) {
        let file = syn::parse_file(&source(&module.join("/"))).unwrap();
        for item in &file.items {
            if let Item::Mod(child) = item
                && child.content.is_none()
                && child.ident != "tests"
            {
                self.read([module.clone(), vec![child.ident.to_string()]].concat(), source);
            }
        }
        self.0.entry(module).or_default().visit_file(&file);
    }

    /// The module that defines what `path` means in `module`. It sees through re-exports.
    fn resolve(&self, module: &[String], path: &[String]) -> Path {
        let Some((first, rest)) = path.split_first() else { return module.to_vec() };
        let child = [module, &path[..1]].concat();
        match (first.as_str(), self.0[module].imported.get(first)) {
            ("crate", _) => self.resolve(&[], rest),
            ("self", _) => self.resolve(module, rest),
            ("super", _) => self.resolve(&module[..module.len() - 1], rest),
            _ if self.0.contains_key(&child) => self.resolve(&child, rest),
            (_, Some(import)) if import[0] != *first => self.resolve(module, &[import, rest].concat()),
            _ => module.to_vec(),
        }
    }

    fn reachable_from(&self, start: &Path) -> BTreeSet<Path> {
        let (mut seen, mut next) = (BTreeSet::new(), vec![start.clone()]);
        while let Some(module) = next.pop() {
            if seen.insert(module.clone()) {
                next.extend(self.0[&module].paths.iter().map(|path| self.resolve(&module, path)));
            }
        }
        seen
    }
}

/// The largest set of modules that all reach each other. `source` gives the text of a module such as `a/b`.
fn largest_circle(source: impl Fn(&str) -> String) -> Vec<String> {
    let mut all = Crate::default();
    all.read(Path::new(), &source);
    let reach = BTreeMap::from_iter(all.0.keys().map(|module| (module, all.reachable_from(module))));
    let circles = reach.iter().map(|(&module, others)| {
        Vec::from_iter(
            others.iter().filter(|other| reach[other].contains(module)).map(|other| other.join("/")),
        )
    });
    circles.max_by_key(Vec::len).unwrap()
}

#[test]
fn no_circle_of_imports_has_more_than_three_files() {
    let circle = largest_circle(|module| {
        let read = |end| fs::read_to_string(format!("{}/src/{module}{end}", env!("CARGO_MANIFEST_DIR"))).ok();
        [".rs", "/mod.rs", "lib.rs"].into_iter().find_map(read).unwrap()
    });
    assert!(circle.len() <= MAX_CIRCLE, "move what these share into a file of its own: {circle:?}");
}

#[test]
fn a_circle_is_found_through_re_exports_and_paths_in_code() {
    let circle = largest_circle(|module| {
        String::from(match module {
            "" => "mod a; mod c; mod d; mod leaf; pub use c::C as Renamed;",
            "a" => "mod b; pub fn f() { b::g() }",
            "a/b" => "use crate::{Renamed, leaf}; pub fn g() {}",
            "c" => "pub struct C(super::d::D);",
            "d" => "use crate::a::{self}; pub struct D;",
            _ => "use std::fmt;",
        })
    });
    assert_eq!(circle, ["a", "a/b", "c", "d"]);
}
